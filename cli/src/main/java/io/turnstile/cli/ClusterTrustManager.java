package io.turnstile.cli;

import io.turnstile.server.SecretsDirectory;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts the certificates of one cluster's CA under any host name. That CA signs only the cluster's
 * node certificate, and nodes are added without reissuing it.
 */
final class ClusterTrustManager extends X509ExtendedTrustManager {
  private final X509TrustManager chainValidator;

  private ClusterTrustManager(X509TrustManager chainValidator) {
    this.chainValidator = chainValidator;
  }

  static SSLContext createSslContext(Path caCertificateFile) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          null,
          new TrustManager[] {
            new ClusterTrustManager(SecretsDirectory.createTrustManager(caCertificateFile))
          },
          null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("path=" + caCertificateFile + " is not a CA certificate", e);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    chainValidator.checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    chainValidator.checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return chainValidator.getAcceptedIssuers();
  }
}
