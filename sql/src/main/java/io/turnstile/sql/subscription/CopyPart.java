package io.turnstile.sql.subscription;

import java.util.List;

/**
 * A key range of a table's copy. A key is the source's text of its values, and only the source
 * compares keys, so collations do not matter. Declaration order is the format.
 *
 * @param afterKey the exclusive start, which advances with each commit; empty for none
 * @param lastKey the inclusive end; empty for none
 */
public record CopyPart(
    long sourceOid,
    int index,
    List<String> afterKey,
    List<String> lastKey,
    long rowCount,
    boolean isComplete) {}
