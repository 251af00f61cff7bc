package io.turnstile.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.security.Security;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Resolves the host names that a test has assigned, and all others as usual. */
public final class TestResolverProvider extends InetAddressResolverProvider {
  static final Map<String, InetAddress> ADDRESSES_BY_HOST = new ConcurrentHashMap<>();

  @Override
  public InetAddressResolver get(Configuration configuration) {
    // If the JVM has read this property already, a test waits 30 s longer.
    Security.setProperty("networkaddress.cache.ttl", "0");
    InetAddressResolver builtin = configuration.builtinResolver();
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        InetAddress address = ADDRESSES_BY_HOST.get(host);
        return address == null ? builtin.lookupByName(host, policy) : Stream.of(address);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return builtin.lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "test";
  }
}
