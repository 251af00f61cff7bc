# SQL commands missed the protocol's portals

**Found by.** An independent tester (a model).

**How it showed.** A bound `INSERT` of a rolled-back transaction ran after `ROLLBACK AND CHAIN`. `CLOSE ALL` left portals open. asyncpg's
`Cursor.forward` got `34000`.

**Cause.** Portals and declared cursors have separate registries, and portals were cleared only when the session became idle.

**Fix.** `AND CHAIN` and `CLOSE ALL` close the portals, and `MOVE` skips a portal's rows. `FETCH` from a portal gets `0A000`.

**Cost.** None.

**Test.** `PortalTest.commandClosesPortals`, `moveSkipsRowsOfAPortal`
