import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An HTTP service that sells tickets through Puckett. README.md shows its use. */
record Checkout(Carts carts) implements HttpHandler {
    private static final int THREAD_COUNT = 64;
    // The routes admit only names that are safe in JSON and in keys.
    private static final String NAME = "([\\w-]{1,48})";
    private static final Pattern HOLD =
            Pattern.compile("PUT /carts/" + NAME + "\\?train=(\\d{1,9})&row=(\\d{1,9})&seats=([1-9])");
    private static final Pattern PAYMENT =
            Pattern.compile("PUT /carts/" + NAME + "/payments/" + NAME + "\\?wallet=" + NAME);
    private static final Pattern RELEASE = Pattern.compile("DELETE /carts/" + NAME);

    public static void main(String[] arguments) throws IOException, GeneralSecurityException {
        Map<String, String> environment = System.getenv();
        String[] urls = environment.getOrDefault("PUCKETT_URL", "http://127.0.0.1:7400").split(",");
        StoreClient store = new StoreClient(Arrays.stream(urls).map(URI::create).toList(),
                environment.getOrDefault("PUCKETT_TOKEN", "").strip(), environment.getOrDefault("PUCKETT_CA_FILE", ""));
        Duration holdTimeout = Duration.ofSeconds(Long.parseLong(environment.getOrDefault("HOLD_SECONDS", "600")));
        int port = Integer.parseInt(environment.getOrDefault("PORT", "8080"));
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
        server.createContext("/", new Checkout(new Carts(store, holdTimeout)));
        server.setExecutor(Executors.newFixedThreadPool(THREAD_COUNT));
        server.start();
        System.out.println("listening on http://127.0.0.1:" + server.getAddress().getPort());
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Carts.Result result = routeRequest(exchange.getRequestMethod() + " " + exchange.getRequestURI());
            byte[] body = "{\"status\": \"%s\"}%n".formatted(result.text()).getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(result.httpStatus(), body.length);
            exchange.getResponseBody().write(body);
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
        }
    }

    private Carts.Result routeRequest(String requestLine) throws InterruptedException {
        Matcher route = HOLD.matcher(requestLine);
        try {
            if (route.matches()) {
                String stockKey = "s/" + route.group(2) + "/" + route.group(3);
                return carts.holdSeats(route.group(1), stockKey, Integer.parseInt(route.group(4)));
            } else if (route.usePattern(PAYMENT).matches()) {
                return carts.payCart(route.group(1), route.group(2), route.group(3));
            } else if (route.usePattern(RELEASE).matches()) {
                return carts.releaseSeats(route.group(1));
            }
        } catch (TimeoutException error) {
            System.getLogger("checkout").log(System.Logger.Level.WARNING, error.getMessage());
            return Carts.NOT_CONFIRMED;
        }
        return new Carts.Result(400, "expected PUT /carts/CART?train=N&row=N&seats=N with 1 to 9 seats, "
                + "PUT /carts/CART/payments/ID?wallet=NAME, or DELETE /carts/CART");
    }
}
