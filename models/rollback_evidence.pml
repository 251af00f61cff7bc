/*
 * A poll after the rollback of any subset of the voters, of which any minority is silent. One entry
 * is on some voters' disks, and is committed if they are a majority. A rollback keeps the voter
 * mark, unless the whole machine is restored. A replica can have the entry once it is committed.
 *
 * No gate opens without a committed entry that an answering node has, or has had by its mark while
 * no holder has lost its mark. And the gate opens if old and silent voters together are a minority.
 *
 * Each WITHOUT_ macro removes one rule, and must make the check fail.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 5
#endif
#define MAJORITY (NODE_COUNT / 2 + 1)
#define POLL_QUORUM ((NODE_COUNT + 1) / 2 + 1)

byte synced_count, silent_count, old_count, marked_count, unmarked_count, holder_count;
bool has_replica_entry, is_replica_silent, is_open;

init {
  byte voter;
  for (voter : 1 .. NODE_COUNT) {
    if
    :: silent_count++
    :: silent_count++; synced_count++
    :: skip
    :: holder_count++; synced_count++
    :: old_count++; synced_count++; marked_count++
    :: old_count++; synced_count++; unmarked_count++
    fi
  }
  if :: synced_count >= MAJORITY -> has_replica_entry = true :: skip fi;
  if :: is_replica_silent = true :: skip fi;

  is_open = NODE_COUNT - silent_count >= POLL_QUORUM;
#ifndef WITHOUT_REPLICA_POLL
  is_open = is_open && (holder_count > 0 || is_replica_silent || !has_replica_entry);
#endif
#ifdef WITHOUT_REPLICA_TIMEOUT
  is_open = is_open && !is_replica_silent;
#endif
#if defined(WITHOUT_SILENT_VOTERS_IN_MARK_MAJORITY)
  is_open = is_open && (holder_count > 0 || marked_count < MAJORITY);
#elif defined(WITHOUT_MARK_MAJORITY)
  is_open = is_open && (holder_count > 0 || marked_count == 0);
#elif !defined(WITHOUT_MARKS)
  is_open = is_open && (holder_count > 0 || marked_count + silent_count < MAJORITY);
#endif

  if
  :: is_open && holder_count == 0 && synced_count >= MAJORITY ->
     assert(unmarked_count > 0 && (is_replica_silent || !has_replica_entry))
  :: else
  fi;
  assert(is_open || NODE_COUNT - silent_count < POLL_QUORUM || old_count + silent_count >= MAJORITY)
}
