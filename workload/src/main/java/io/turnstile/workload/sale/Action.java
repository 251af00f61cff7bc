package io.turnstile.workload.sale;

/** The kinds of write. {@code audit.action} stores the name. */
public enum Action {
  HOLD(1, 0),
  HOLD_BEST_AVAILABLE(1, 0),
  BUY(-1, 1),
  RELEASE(-1, 0),
  EXPIRE(-1, 0),
  REFUND(0, -1),
  SHOP_BUY(-1, 1),
  SHOP_REFUND(0, -1),
  COUNT_VISIT(0, 0),
  AMEND_PAST_ORDERS(0, 0);

  private final int heldSign;
  private final int soldSign;

  Action(int heldSign, int soldSign) {
    this.heldSign = heldSign;
    this.soldSign = soldSign;
  }

  /** Returns 1 if the action adds held seats, -1 if it removes them, and otherwise 0. */
  public int getHeldSign() {
    return heldSign;
  }

  /** Returns 1 if the action adds sold seats, -1 if it removes them, and otherwise 0. */
  public int getSoldSign() {
    return soldSign;
  }
}
