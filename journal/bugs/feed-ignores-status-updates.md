# A slot lost its consumer's confirmations, and took a slow consumer for a silent one

**Found by** an independent tester (a model).

**How it showed.** A consumer with a backlog confirmed 20 transactions and disconnected, and every connection repeated them. One that
stopped reading, but sent a status update every second, lost its slot after 60 s.

**Cause.** The stream read status updates only between blocking writes, and a failed write discarded the input.

**Fix.** The stream reads and stores confirmations every 50 ms while a write waits, after a failed write, and before it releases the slot.
TLS cannot read inside a write, so the socket takes a copy of at most 80 KiB of records, and the wait follows the encryption. Errors and
`CopyDone` are reported only between messages, because an error inside a partly sent row would read as its data.

**Tests.** `FeedConfirmationTest.confirmationsCountWhileTheConsumerIsNotReadingAndAtItsDisconnection`.
