package io.turnstile.sql.function;

import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.CIDR;
import static io.turnstile.sql.type.SqlType.INET;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.TEXT;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.NetworkAddress;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** The functions and operators of {@code inet} and {@code cidr}. */
final class NetworkFunctions {
  private NetworkFunctions() {}

  static void register(FunctionRegistry registry) {
    addFunction(registry, "host", TEXT, NetworkAddress::formatHost);
    addFunction(registry, "family", INT4, value -> (long) value.getFamily());
    addFunction(registry, "masklen", INT4, value -> (long) value.maskLength());
    addFunction(registry, "network", CIDR, value -> value.toNetwork().toValue());
    addFunction(registry, "broadcast", INET, value -> value.withHostBits(true).toValue());
    registry.add(
        "set_masklen",
        INET,
        INT4,
        INET,
        (byte[] value, Long length) -> setMaskLength(value, length).toValue());
    registry.add(
        "set_masklen",
        CIDR,
        INT4,
        CIDR,
        (byte[] value, Long length) -> setMaskLength(value, length).toNetwork().toValue());
    addOperator(registry, ">>=", NetworkAddress::contains);
    addOperator(registry, "<<=", (left, right) -> right.contains(left));
    addOperator(registry, ">>", (left, right) -> left.contains(right) && !right.contains(left));
    addOperator(registry, "<<", (left, right) -> right.contains(left) && !left.contains(right));
    addOperator(registry, "&&", (left, right) -> left.contains(right) || right.contains(left));
    List.of("&", "|", "-").forEach(name -> registry.addUnsupported(name, INET, INET));
    List.of("+", "-").forEach(name -> registry.addUnsupported(name, INET, SqlType.INT8));
  }

  private static void addFunction(
      FunctionRegistry registry,
      String name,
      SqlType resultType,
      Function<NetworkAddress, Object> body) {
    registry.add(
        name, INET, resultType, (byte[] value) -> body.apply(NetworkAddress.fromValue(value)));
  }

  private static void addOperator(
      FunctionRegistry registry, String name, BiPredicate<NetworkAddress, NetworkAddress> body) {
    registry.add(
        name,
        INET,
        INET,
        BOOL,
        (byte[] left, byte[] right) ->
            body.test(NetworkAddress.fromValue(left), NetworkAddress.fromValue(right)));
  }

  private static NetworkAddress setMaskLength(byte[] value, long length) {
    NetworkAddress address = NetworkAddress.fromValue(value);
    if (length < -1 || length > address.getBitCount()) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid mask length: " + length);
    }
    return new NetworkAddress(
        address.address(), length == -1 ? address.getBitCount() : (int) length);
  }
}
