package io.turnstile.server.sharing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ClientPresenceTest {
  private final ClientPresence presence = new ClientPresence();

  @Test
  void endsSoonAfterOneCheck() {
    assertThat(updatePresence(false, 0)).isFalse();
    assertThat(updatePresence(true, 1)).isTrue();
    assertThat(updatePresence(true, 2)).isTrue();
    assertThat(updatePresence(false, 3)).isTrue();
    assertThat(updatePresence(false, 4)).isFalse();
  }

  @Test
  void lastsBetweenTheRequestsOfARecurringClient() {
    assertThat(updatePresence(true, 0)).isTrue();
    assertThat(updatePresence(true, 60)).isTrue();
    assertThat(updatePresence(true, 61)).isTrue();
    assertThat(updatePresence(false, 600)).isTrue();
    assertThat(updatePresence(false, 700)).isFalse();
  }

  private boolean updatePresence(boolean isInUse, long second) {
    return presence.updatePresence(isInUse, TimeUnit.SECONDS.toNanos(second));
  }
}
