package io.turnstile.sql.planner;

import io.turnstile.sql.executor.SubqueryExpressions;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.function.Functions;
import io.turnstile.sql.function.ScalarFunction;
import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.SqlType;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Derives the collations of one statement's expressions by PostgreSQL's rules. They are kept
 * outside the expressions, because all collations compare alike and must not affect the choice of
 * an index.
 */
final class Collations {
  /** In ascending order of precedence. */
  private enum Derivation {
    IMPLICIT_DEFAULT,
    IMPLICIT_C,
    EXPLICIT_DEFAULT,
    EXPLICIT_C
  }

  private final IdentityHashMap<Expression, Derivation> derivations = new IdentityHashMap<>();

  /** Returns a call of the variant of {@code function} for the collation of {@code arguments}. */
  Expression createCall(ScalarFunction function, List<Expression> arguments) {
    return new Operations.Call(
        Functions.applyCollation(function, () -> findCollation(arguments)), arguments);
  }

  /** Returns the collation that a function of {@code arguments} uses. */
  Collation findCollation(List<Expression> arguments) {
    Derivation derivation = deriveFromAll(arguments);
    return derivation == Derivation.IMPLICIT_C || derivation == Derivation.EXPLICIT_C
        ? Collation.C
        : Collation.DEFAULT;
  }

  /** Records a {@code COLLATE} clause on this instance of {@code expression}. */
  Expression setExplicit(Expression expression, Collation collation) {
    derivations.put(
        expression, collation == Collation.C ? Derivation.EXPLICIT_C : Derivation.EXPLICIT_DEFAULT);
    return expression;
  }

  /** Records the collation of a relation's column. */
  <T extends Expression> T setImplicit(T column, Collation collation) {
    return putDerivation(column, toImplicit(collation));
  }

  /** Gives {@code leaf} the collation of {@code sources}, from which its values are computed. */
  <T extends Expression> T inheritCollation(T leaf, List<Expression> sources) {
    return putDerivation(leaf, deriveFromAll(sources));
  }

  private <T extends Expression> T putDerivation(T leaf, Derivation derivation) {
    if (derivation != Derivation.IMPLICIT_DEFAULT && Collation.isCollatable(leaf.type())) {
      derivations.put(leaf, derivation);
    }
    return leaf;
  }

  private Derivation deriveFromAll(List<Expression> expressions) {
    Derivation result = Derivation.IMPLICIT_DEFAULT;
    for (Expression expression : expressions) {
      Derivation derivation = deriveFrom(expression);
      result = derivation.compareTo(result) > 0 ? derivation : result;
    }
    return result;
  }

  private Derivation deriveFrom(Expression expression) {
    if (!Collation.isCollatable(expression.type())) {
      return Derivation.IMPLICIT_DEFAULT;
    }
    Derivation derivation = derivations.get(expression);
    if (derivation == null) {
      derivation =
          expression instanceof SubqueryExpressions.Subplan subplan
              ? toImplicit(findCollation(subplan.query().outputs()))
              : deriveFromAll(expression.operands());
    }
    return derivation == Derivation.IMPLICIT_DEFAULT
            && expression.type().getScalarType() == SqlType.NAME
        ? Derivation.IMPLICIT_C
        : derivation;
  }

  private static Derivation toImplicit(Collation collation) {
    return collation == Collation.C ? Derivation.IMPLICIT_C : Derivation.IMPLICIT_DEFAULT;
  }
}
