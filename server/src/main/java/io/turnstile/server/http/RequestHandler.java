package io.turnstile.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.AsciiString;
import io.turnstile.consensus.Consensus;
import io.turnstile.runtime.Futures;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.server.http.Route.Access;
import io.turnstile.sql.access.FileRole;
import io.turnstile.transaction.TransactionException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Authorizes and dispatches the requests of one connection, one at a time. */
final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger logger = LoggerFactory.getLogger(RequestHandler.class);

  private final Map<String, Route> routes;
  private final Optional<BasicAuthenticator> authenticator;
  private final Runnable onRequest;
  private final ThreadPoolExecutor loginExecutor;
  private boolean isRequestPending;
  private @Nullable Runnable pendingLogin;

  RequestHandler(
      Map<String, Route> routes,
      Optional<BasicAuthenticator> authenticator,
      ThreadPoolExecutor loginExecutor,
      Runnable onRequest) {
    this.loginExecutor = loginExecutor;
    this.onRequest = onRequest;
    this.routes = routes;
    this.authenticator = authenticator;
  }

  /** Returns whether the connection is idle, or its client is not authenticated yet. */
  boolean canBeEvicted() {
    return !isRequestPending || pendingLogin != null;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (pendingLogin != null) {
      loginExecutor.remove(pendingLogin);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (isRequestPending) {
      // Queuing pipelined requests would need unbounded memory; clients repeat them after a close.
      var _ = context.close();
      return;
    }
    isRequestPending = true;
    onRequest.run();
    var _ =
        CompletableFuture.completedFuture(request)
            .thenCompose(_ -> authorizeRequest(context, request))
            .exceptionally(RequestHandler::describeFailure)
            .thenAcceptAsync(response -> send(context, response), context.executor());
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && !isRequestPending) {
      var _ = context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    logger.debug(
        "Closing the HTTP connection of client={}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }

  private CompletableFuture<Response> authorizeRequest(
      ChannelHandlerContext context, FullHttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return reject(HttpResponseStatus.BAD_REQUEST, "the request is not valid HTTP");
    }
    Route route = routes.get(new QueryStringDecoder(request.uri()).rawPath());
    if (route == null) {
      return reject(HttpResponseStatus.NOT_FOUND, "no such path");
    }
    // Netty releases the content when this call returns.
    byte[] body = ByteBufUtil.getBytes(request.content());
    if (route.access() == Access.PUBLIC || authenticator.isEmpty()) {
      return dispatchRequest(route, request, body);
    }
    if (context.pipeline().get(SslHandler.class) == null) {
      return reject(
          HttpResponseStatus.FORBIDDEN,
          "this node requires HTTPS: in a browser, replace http:// by https://; give turnstile commands --secrets-dir");
    }
    return authenticator
        .get()
        .authenticate(
            request.headers().get(HttpHeaderNames.AUTHORIZATION),
            context.channel().remoteAddress(),
            login -> {
              pendingLogin = login;
              loginExecutor.execute(login);
            })
        .whenCompleteAsync((_, _) -> pendingLogin = null, context.executor())
        .thenComposeAsync(
            role -> {
              if (role.isEmpty()) {
                return reject(
                    HttpResponseStatus.UNAUTHORIZED,
                    "the user name or password is missing or wrong");
              }
              return route.access() != Access.USER && role.get() != FileRole.ADMIN
                  ? reject(HttpResponseStatus.FORBIDDEN, "this path requires the admin role")
                  : dispatchRequest(route, request, body);
            },
            context.executor());
  }

  private static CompletableFuture<Response> dispatchRequest(
      Route route, HttpRequest request, byte[] body) {
    HttpMethod method = request.method();
    if (route.access() != Access.ADMIN) {
      if (!method.equals(HttpMethod.GET) && !method.equals(HttpMethod.HEAD)) {
        return reject(HttpResponseStatus.METHOD_NOT_ALLOWED, "this path requires GET");
      }
    } else if (!method.equals(HttpMethod.POST)) {
      return reject(HttpResponseStatus.METHOD_NOT_ALLOWED, "this path requires POST");
    } else if (!AsciiString.contentEqualsIgnoreCase(
        HttpHeaderValues.APPLICATION_JSON, HttpUtil.getMimeType(request))) {
      // A page of another origin cannot send this content type with a browser's credentials.
      return reject(
          HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE, "Content-Type must be application/json");
    }
    return route.handler().apply(body);
  }

  private static CompletableFuture<Response> reject(HttpResponseStatus status, String message) {
    return CompletableFuture.completedFuture(Response.createText(status, message));
  }

  private static Response describeFailure(Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    return switch (cause) {
      case JacksonException e ->
          Response.createText(
              HttpResponseStatus.BAD_REQUEST, "invalid JSON body: " + e.getOriginalMessage());
      case TimeoutException _ ->
          Response.createText(
              HttpResponseStatus.GATEWAY_TIMEOUT,
              "the sequencer did not commit the request in time; it may still take effect");
      case SequencerClient.RejectedException _,
          Consensus.RefusedException _,
          IllegalStateException _,
          IllegalArgumentException _ ->
          Response.createText(HttpResponseStatus.CONFLICT, String.valueOf(cause.getMessage()));
      case TransactionException e when e.getReason() == TransactionException.Reason.NOT_SERVING ->
          Response.createText(
              HttpResponseStatus.SERVICE_UNAVAILABLE, String.valueOf(e.getMessage()));
      default -> {
        logger.error("An HTTP request failed", cause);
        yield Response.createText(HttpResponseStatus.INTERNAL_SERVER_ERROR, cause.toString());
      }
    };
  }

  private void send(ChannelHandlerContext context, Response response) {
    var message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, response.status(), Unpooled.wrappedBuffer(response.body()));
    message
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
        .set("x-content-type-options", "nosniff");
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      message
          .headers()
          .set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Turnstile\", charset=\"UTF-8\"");
    }
    isRequestPending = false;
    var _ = context.writeAndFlush(message);
  }
}
