package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.Promise;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.Release;
import java.io.IOException;
import java.util.Optional;

/**
 * The 8 plaintext bytes that the caller sends first and the server answers in kind: magic number
 * (4), version (2), traffic class (1) and flags (1). They let the server choose an event loop
 * before TLS starts, and let the caller name a mismatch.
 *
 * <p>The caller offers its highest version, and the server answers with the highest that both
 * support. Each cluster version has one protocol version, so two releases can connect exactly if
 * they have a cluster version in common.
 *
 * @param isJoiner whether the caller is a joiner; an answer repeats it if that caller is admitted
 */
record Preamble(int version, TrafficClass trafficClass, boolean usesTls, boolean isJoiner) {
  /** The protocol version of release 0.3.1, the last one without a cluster version. */
  private static final int BASE_VERSION = 5;

  static final int MIN_VERSION = BASE_VERSION + Release.CURRENT.minVersion().number();
  static final int MAX_VERSION = BASE_VERSION + Release.CURRENT.maxVersion().number();

  private static final int MAGIC = 0x54_52_4E_53;
  private static final int SIZE_BYTES = 8;
  private static final int TLS_FLAG = 1;
  private static final int JOINER_FLAG = 2;

  Preamble(int version, TrafficClass trafficClass, boolean usesTls) {
    this(version, trafficClass, usesTls, false);
  }

  Preamble withJoiner(boolean value) {
    return new Preamble(version, trafficClass, usesTls, value);
  }

  ByteBuf encode() {
    return Unpooled.buffer(SIZE_BYTES)
        .writeInt(MAGIC)
        .writeShort(version)
        .writeByte(trafficClass.ordinal())
        .writeByte((usesTls ? TLS_FLAG : 0) | (isJoiner ? JOINER_FLAG : 0));
  }

  /** Returns the server's answer to {@code offer}, which may be a refusal. */
  static Preamble createAnswer(Preamble offer, boolean usesTls) {
    return new Preamble(
        Math.clamp(offer.version, MIN_VERSION, MAX_VERSION), offer.trafficClass, usesTls);
  }

  /** Returns why a node cannot use {@code answer}, the server's answer to this offer. */
  Optional<String> findMismatchOfAnswer(Preamble answer) {
    return answer.version > MAX_VERSION
        ? Optional.of(describeVersionMismatch(answer))
        : findMismatch(answer);
  }

  private static String describeVersionMismatch(Preamble peer) {
    return "the peer runs %s release, with protocolVersion=%d; this one has protocolVersion=%d. %s"
        .formatted(
            peer.version < MIN_VERSION ? "an earlier" : "a later",
            peer.version,
            MAX_VERSION,
            peer.version <= BASE_VERSION
                ? "Stop all nodes, and start them with the same release"
                : "Upgrade by one cluster version at a time");
  }

  /** Returns why a node with this preamble cannot talk to {@code peer}, if it cannot. */
  Optional<String> findMismatch(Preamble peer) {
    if (peer.version < MIN_VERSION) {
      return Optional.of(describeVersionMismatch(peer));
    }
    if (peer.usesTls != usesTls) {
      return Optional.of(
          "the peer has usesTls="
              + peer.usesTls
              + " and this node has usesTls="
              + usesTls
              + "; start all nodes with the same --secrets-dir, or all with --insecure");
    }
    return Optional.empty();
  }

  /** Reads the peer's preamble from {@code channel}, which must not read automatically. */
  static io.netty.util.concurrent.Future<Preamble> receive(Channel channel) {
    Promise<Preamble> result = channel.eventLoop().newPromise();
    ByteBuf received = Unpooled.buffer(SIZE_BYTES, SIZE_BYTES);
    var _ =
        channel
            .closeFuture()
            .addListener(
                _ -> result.tryFailure(new IOException("connection closed before its preamble")));
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                ByteBuf input = (ByteBuf) message;
                try {
                  if (input.readableBytes() > received.writableBytes()) {
                    throw new MalformedDataException(
                        "the peer does not speak the Turnstile peer protocol");
                  }
                  received.writeBytes(input);
                } finally {
                  input.release();
                }
              }

              @Override
              public void channelReadComplete(ChannelHandlerContext context) {
                if (received.isWritable()) {
                  context.read();
                } else if (!result.isDone()) {
                  Preamble preamble = decode(received);
                  context.pipeline().remove(this);
                  result.trySuccess(preamble);
                }
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                result.tryFailure(cause);
                var _ = context.close();
              }
            });
    channel.read();
    return result;
  }

  private static Preamble decode(ByteBuf input) {
    int magic = input.readInt();
    int version = input.readUnsignedShort();
    int classIndex = input.readUnsignedByte();
    if (magic != MAGIC || classIndex >= TrafficClass.values().length) {
      throw new MalformedDataException("the peer does not speak the Turnstile peer protocol");
    }
    int flags = input.readUnsignedByte();
    return new Preamble(
        version,
        TrafficClass.values()[classIndex],
        (flags & TLS_FLAG) != 0,
        (flags & JOINER_FLAG) != 0);
  }
}
