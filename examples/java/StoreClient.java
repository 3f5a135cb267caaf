import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Calls Puckett's HTTP/JSON API, with retries and failover. It is thread-safe. */
final class StoreClient {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    /** Leaves time for another server if one is silent. */
    private static final Duration REQUEST_TIMEOUT = CALL_TIMEOUT.dividedBy(3);
    private static final double MIN_RETRY_DELAY_SECONDS = 0.05;
    private static final Set<String> NON_FINAL_STATUSES = Set.of("refused", "unknown");
    private static final Set<String> PERMANENT_ERROR_CODES =
            Set.of("invalid_argument", "already_exists", "failed_precondition", "unauthenticated", "permission_denied");

    private final List<URI> serverUrls;
    private final String token;
    private final HttpClient httpClient;
    private final AtomicInteger serverIndex = new AtomicInteger();

    /** A JSON response. The JDK has no JSON parser; a larger program would use a library or the gRPC stubs. */
    record Response(String body) {
        /** Returns the first string field called {@code name} at any depth, or "". Its value must have no escapes. */
        String getField(String name) {
            Matcher field = Pattern.compile("[{,]\\s*\"" + name + "\"\\s*:\\s*\"([^\"\\\\]*)\"").matcher(body);
            return field.find() ? field.group(1) : "";
        }

        /** Returns "" for an error, whose details can have the status of another transaction. */
        String getStatus() {
            return getField("code").isEmpty() ? getField("status") : "";
        }
    }

    /** Creates a client. {@code token} and {@code caFile} are empty for a cluster without TLS. */
    StoreClient(List<URI> serverUrls, String token, String caFile) throws IOException, GeneralSecurityException {
        this.serverUrls = List.copyOf(serverUrls);
        this.token = token;
        SSLContext tls = caFile.isEmpty() ? SSLContext.getDefault() : loadAuthority(Path.of(caFile));
        httpClient = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tls).build();
    }

    private static SSLContext loadAuthority(Path caFile) throws IOException, GeneralSecurityException {
        KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
        authorities.load(null, null);
        try (InputStream input = Files.newInputStream(caFile)) {
            authorities.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(authorities);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }

    /**
     * Repeats a request until it has a final status or a permanent error. That is safe for a commit, because its
     * transaction ID takes effect at most once.
     *
     * @throws TimeoutException after {@link #CALL_TIMEOUT}. A commit may have taken effect, or may still do so.
     */
    Response callMethod(String method, String json) throws TimeoutException, InterruptedException {
        long deadline = System.nanoTime() + CALL_TIMEOUT.toNanos();
        while (true) {
            int index = serverIndex.get();
            double delaySeconds = MIN_RETRY_DELAY_SECONDS;
            String failure;
            try {
                HttpResponse<String> reply = sendRequest(serverUrls.get(index), method, json);
                Response response = new Response(reply.body());
                if (reply.statusCode() == 200 && !NON_FINAL_STATUSES.contains(response.getStatus())
                        || PERMANENT_ERROR_CODES.contains(response.getField("code"))) {
                    return response;
                }
                failure = reply.body();
                String retryAfter = response.getField("retry_after");
                if (!retryAfter.isEmpty()) {
                    delaySeconds = Double.parseDouble(retryAfter.replace("s", ""));
                }
            } catch (ExecutionException | TimeoutException error) {
                failure = error.toString();
            }
            if (System.nanoTime() - deadline > 0) {
                throw new TimeoutException(method + " has no result after " + CALL_TIMEOUT + ": " + failure);
            }
            serverIndex.compareAndSet(index, (index + 1) % serverUrls.size());
            Thread.sleep(Math.round(1000 * delaySeconds * ThreadLocalRandom.current().nextDouble(1, 1.5)));
        }
    }

    private HttpResponse<String> sendRequest(URI serverUrl, String method, String json)
            throws ExecutionException, TimeoutException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(serverUrl.resolve("/puckett.v1.StoreService/" + method))
                .header("Content-Type", "application/json")
                .header("Authorization", "Bearer " + token)
                .header("Connect-Timeout-Ms", Long.toString(REQUEST_TIMEOUT.toMillis()))
                .POST(HttpRequest.BodyPublishers.ofString(json))
                .build();
        // HttpRequest.timeout would end at the response's headers, and not limit the wait for its body.
        Future<HttpResponse<String>> response = httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofString());
        try {
            return response.get(REQUEST_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        } finally {
            response.cancel(true);
        }
    }
}
