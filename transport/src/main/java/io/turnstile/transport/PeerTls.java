package io.turnstile.transport;

import java.nio.file.Path;

/**
 * PEM files for mutual TLS between nodes. Every certificate that {@code certificateAuthority}
 * signed identifies a member, whatever its host name, except one with {@link #RESTRICTED_SUBJECT}.
 *
 * @param privateKey in PKCS#8 format
 */
public record PeerTls(Path certificate, Path privateKey, Path certificateAuthority) {
  /** Its holder can call only the methods of {@link NettyNetwork#allowRestrictedCalls}. */
  public static final String RESTRICTED_SUBJECT = "CN=turnstile-backup";
}
