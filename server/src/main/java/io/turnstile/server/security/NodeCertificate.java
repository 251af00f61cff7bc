package io.turnstile.server.security;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.turnstile.pgwire.PgSecurity;
import io.turnstile.server.SecretsDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The node's certificate chain and key, checked against each other and against {@code ca.crt}.
 *
 * @param tlsContext for the SQL and HTTP listeners
 * @param notBefore the start of the period in which both the chain and its CA are valid
 * @param notAfter the end of that period
 */
record NodeCertificate(SslContext tlsContext, Instant notBefore, Instant notAfter) {
  static NodeCertificate load(SecretsDirectory secrets) throws IOException {
    secrets.checkNodeKeyIsPrivate();
    List<X509Certificate> chain =
        SecretsDirectory.readCertificates(secrets.getNodeCertificateFile());
    List<X509Certificate> certificates = new ArrayList<>(chain);
    certificates.add(
        SecretsDirectory.readCertificates(secrets.getCaCertificateFile()).stream()
            .filter(authority -> chain.stream().anyMatch(link -> isSignedBy(link, authority)))
            .max(Comparator.comparing(X509Certificate::getNotAfter))
            .orElseThrow(
                () ->
                    new IOException(
                        "no CA in path=%s has signed node.crt; add the new CA to every node first"
                            .formatted(secrets.getCaCertificateFile()))));
    return new NodeCertificate(
        SslContextBuilder.forServer(readMatchingKey(secrets, chain.getFirst()), chain)
            .applicationProtocolConfig(
                new ApplicationProtocolConfig(
                    ApplicationProtocolConfig.Protocol.ALPN,
                    ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                    ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                    PgSecurity.APPLICATION_PROTOCOL))
            .build(),
        Collections.max(
            certificates.stream().map(link -> link.getNotBefore().toInstant()).toList()),
        Collections.min(
            certificates.stream().map(link -> link.getNotAfter().toInstant()).toList()));
  }

  boolean isValidAt(Instant time) {
    return !time.isBefore(notBefore) && !time.isAfter(notAfter);
  }

  String describeValidity() {
    return "node.crt and its CA are valid from notBefore=%s to notAfter=%s"
        .formatted(notBefore, notAfter);
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return certificate.equals(authority);
    }
  }

  private static PrivateKey readMatchingKey(SecretsDirectory secrets, X509Certificate certificate)
      throws IOException {
    String text = Files.readString(secrets.getNodeKeyFile()).replaceAll("-----[A-Z ]+-----", "");
    String algorithm = certificate.getPublicKey().getAlgorithm();
    String failure = "path=" + secrets.getNodeKeyFile() + " is not the PKCS#8 key of node.crt";
    try {
      PrivateKey key =
          KeyFactory.getInstance(algorithm)
              .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(text)));
      Signature signature =
          Signature.getInstance(
              switch (algorithm) {
                case "EC" -> "SHA256withECDSA";
                case "RSA" -> "SHA256withRSA";
                default -> algorithm;
              });
      signature.initSign(key);
      byte[] signatureBytes = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(signatureBytes)) {
        throw new IOException(failure);
      }
      return key;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(failure, e);
    }
  }
}
