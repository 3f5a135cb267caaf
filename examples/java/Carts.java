import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;

/**
 * The steps of a checkout. Each transaction ID is derived from the cart's, so a repeated or concurrent call
 * never takes seats or money twice. The arguments must need no escapes in JSON.
 */
record Carts(StoreClient store, Duration holdTimeout) {
    static final Result NOT_CONFIRMED = new Result(503, "not confirmed yet; repeat the same request");

    private static final long SEAT_PRICE_CENTS = 2500;
    /** The store and its clients treat an ID in upper case as plain text. */
    private static final Pattern UUID_V7 =
            Pattern.compile("[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");

    /** The answer to the rider. */
    record Result(int httpStatus, String text) {}

    /** Takes seats until the payment or the timeout, and records the amount to pay. */
    Result holdSeats(String cart, String stockKey, int seatCount) throws TimeoutException, InterruptedException {
        StoreClient.Response outcome = commitOperations(deriveId(cart, "hold"), """
                {"add": {"key": "%s", "delta": %s}},
                {"put_counter": {"key": "amount/%s", "value": %s}},
                {"hold": {"timeout": "%ss"}}
                """.formatted(stockKey, -seatCount, cart, seatCount * SEAT_PRICE_CENTS, holdTimeout.toSeconds()));
        if (!outcome.getStatus().equals("committed")) {
            return describeOutcome(outcome, "held");
        }
        // A repeated commit says committed even after the hold has ended.
        return describeHold(cart, new Result(200, "held"));
    }

    /** Returns {@code activeResult} unless the cart's hold has ended. */
    private Result describeHold(String cart, Result activeResult) throws TimeoutException, InterruptedException {
        String state = queryHold("GetOutcome", cart).getField("hold_state");
        return switch (state) {
            case "active" -> activeResult;
            case "confirmed", "released", "expired" -> new Result(410, "hold_" + state);
            default -> NOT_CONFIRMED;
        };
    }

    /** Charges the wallet and keeps the seats. Of the payments for one cart, at most one commits. */
    Result payCart(String cart, String payment, String wallet) throws TimeoutException, InterruptedException {
        StoreClient.Response row = store.callMethod("Read", "{\"keys\": [\"amount/%s\"]}".formatted(cart));
        String amount = row.getField("value");
        if (!row.getField("code").isEmpty()) {
            return describeError(row);
        }
        String id = deriveId(cart, "pay/" + payment);
        if (amount.isEmpty()) {
            // The row may have been deleted after this payment.
            StoreClient.Response outcome = store.callMethod("GetOutcome", formatQuery(id));
            boolean isUnused = outcome.getStatus().equals("not_found");
            return isUnused ? new Result(404, "no such cart") : describePayment(outcome);
        }
        StoreClient.Response outcome = commitOperations(id, """
                {"confirm_hold": {"transaction_id": "%s"}},
                {"add": {"key": "w/%s", "delta": -%s}},
                {"put": {"key": "order/%s", "value": "paid by %s"}}
                """.formatted(deriveId(cart, "hold"), wallet, amount, cart, payment));
        Result result = describePayment(outcome);
        // A rejection names any one failure. That of the wallet could hide that another payment has bought the cart.
        boolean mayHideEnd = outcome.getStatus().equals("rejected") && !outcome.getField("reason").startsWith("hold_");
        return mayHideEnd ? describeHold(cart, result) : result;
    }

    /** Returns the seats of an unpaid cart. */
    Result releaseSeats(String cart) throws TimeoutException, InterruptedException {
        // Without this, a hold that is still in flight could commit after the answer "no such cart".
        StoreClient.Response hold = queryHold("ResolveOutcome", cart);
        if (!hold.getField("code").isEmpty()) {
            return describeError(hold);
        }
        String release = "{\"release_hold\": {\"transaction_id\": \"%s\"}}".formatted(deriveId(cart, "hold"));
        // A rejection is final for its ID. A hold ends once, so each request can have a new ID.
        StoreClient.Response outcome = commitOperations(deriveId(cart, "release/" + UUID.randomUUID()), release);
        boolean wasReleased = outcome.getField("reason").equals("hold_released");
        return wasReleased ? new Result(200, "released") : describeOutcome(outcome, "released");
    }

    private StoreClient.Response commitOperations(String id, String operations)
            throws TimeoutException, InterruptedException {
        String request = "{\"transaction_id\": \"%s\", \"operations\": [%s]}".formatted(id, operations);
        return store.callMethod("Commit", request);
    }

    private StoreClient.Response queryHold(String method, String cart) throws TimeoutException, InterruptedException {
        return store.callMethod(method, formatQuery(deriveId(cart, "hold")));
    }

    private static String formatQuery(String id) {
        return "{\"transaction_id\": \"%s\"}".formatted(id);
    }

    private static Result describePayment(StoreClient.Response outcome) {
        // An aborted payment does not end the hold, so another payment may still buy the cart.
        boolean isAborted = outcome.getStatus().equals("aborted");
        return isAborted ? new Result(410, "the payment was cancelled") : describeOutcome(outcome, "purchased");
    }

    private static Result describeOutcome(StoreClient.Response outcome, String committedText) {
        String reason = outcome.getField("reason");
        boolean isWallet = outcome.getField("key").startsWith("w/");
        return switch (outcome.getStatus()) {
            case "committed" -> new Result(200, committedText);
            case "aborted" -> new Result(410, "the cart was cancelled");
            case "rejected" -> switch (reason) {
                case "below_minimum" -> isWallet ? new Result(402, "insufficient funds") : new Result(409, "sold out");
                case "row_absent" -> new Result(404, isWallet ? "no such wallet" : "no such train or row");
                case "hold_not_found" -> new Result(404, "no such cart");
                default -> new Result(reason.startsWith("hold_") ? 410 : 409, reason);
            };
            default -> describeError(outcome);
        };
    }

    private static Result describeError(StoreClient.Response error) {
        return switch (error.getField("code")) {
            case "already_exists" -> new Result(422, "the ID belongs to another request");
            case "failed_precondition" -> new Result(410, "the ID has expired, and may have been charged earlier");
            default -> {
                // An earlier request may have committed, so the rider must not hear of a failure.
                System.getLogger("checkout").log(System.Logger.Level.ERROR, error.body());
                yield NOT_CONFIRMED;
            }
        };
    }

    /** Returns the same ID as the other clients do. That of a UUIDv7 keeps its time, so its outcome can expire. */
    private static String deriveId(String parentId, String label) {
        String name = parentId + "/" + label;
        if (!UUID_V7.matcher(parentId).matches()) {
            return name;
        }
        try {
            byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
            ByteBuffer digest = ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(nameBytes));
            long timeAndVersion = UUID.fromString(parentId).getMostSignificantBits() & ~0xfffL;
            long highBits = timeAndVersion | digest.getShort() & 0xfff;
            return new UUID(highBits, 1L << 63 | digest.getLong() & -1L >>> 2).toString();
        } catch (NoSuchAlgorithmException error) {
            throw new AssertionError("every JDK has SHA-256", error);
        }
    }
}
