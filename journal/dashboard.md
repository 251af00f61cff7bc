# The dashboard's health line and stale figures

## Problem

The page had no overall health. At 390 px a node's ID and state were never visible together. After lost contact the figures stayed
green and the warning scrolled away. A killed joiner had no row, and each refresh cleared the text selection.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| When are figures stale? | Only after a failed request: a paused node or a sleeping phone fails none for a while | Also when the last answer's request began over 6 s ago, checked each second and on waking |
| What then? | Hiding them: they are the last evidence of what went wrong | Gray, below a fixed red banner with their time |
| A narrow screen | Fixed first columns: the note, which explains the state, stays out of view | One card for each row |
| Keeping the selection | Pausing updates while text is selected, which shows stale figures as live | Replacing only the DOM nodes that changed |
| 200 joiners, which made 412 rows | One cell for each node: it hides the note that explains a stall | A summary for each zone and its five worst rows, with a button for the rest; ten node IDs in the banner |
| A steady copy's rate jumped between zero and 2.5 times its cap | Smoothing in the page, which `node list` would lack | The ten seconds that the remaining time already used |
| A node that cannot register | A row on other nodes' pages, which do not know of it | Its own page shows it, from `/status` |

The browser test first expected "No sequencer" as soon as the banner said *Unavailable*. The last voter reports itself not ready
before it stops naming a sequencer, so the banner takes either as unavailable.
