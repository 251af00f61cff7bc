package io.turnstile.sql.catalog;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionView;
import io.turnstile.transaction.snapshot.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The stored publications. Each table's entry repeats those that have it. */
public final class Publications {
  public static final long RELATION_ID = 12;

  private static final int FORMAT_VERSION = 1;
  private static final Codec<Publication> BODY_CODEC = Codec.derive(Publication.class);

  private Publications() {}

  public static Optional<Publication> findPublication(TransactionView view, String name) {
    return Optional.ofNullable(view.get(encodeKey(name))).map(Publications::decodePublication);
  }

  public static Publication getPublication(TransactionView view, String name) {
    return findPublication(view, name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT, "publication \"" + name + "\" does not exist"));
  }

  /** Returns all in name order. */
  public static List<Publication> listPublications(TransactionView view) {
    List<Publication> publications = new ArrayList<>();
    try (KeyValueIterator entries = view.scan(Keys.getRelationRange(RELATION_ID), false)) {
      while (entries.advance()) {
        publications.add(decodePublication(entries.getValue()));
      }
    }
    return publications;
  }

  public static void putPublication(Transaction transaction, Publication publication) {
    var value = new BinaryWriter(64);
    value.writeByte(FORMAT_VERSION);
    BODY_CODEC.write(publication, value);
    transaction.put(encodeKey(publication.name()), value.toByteArray());
  }

  public static byte[] encodeKey(String name) {
    return Keys.replaceRelationId(Catalog.encodeKey(ObjectName.ofPublic(name)), RELATION_ID);
  }

  public static String decodeName(byte[] key) {
    return Catalog.decodeName(Keys.replaceRelationId(key, Catalog.RELATION_ID)).name();
  }

  public static Publication decodePublication(byte[] value) {
    var input = new BinaryReader(value);
    int version = input.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "a publication has formatVersion=" + version + "; expected " + FORMAT_VERSION);
    }
    return BODY_CODEC.read(input);
  }
}
