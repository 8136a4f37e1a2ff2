package faultline;

import java.io.CharConversionException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ProtocolException;
import java.net.SocketException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.InterruptedByTimeoutException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
import java.util.zip.ZipException;

/**
 * Decides what a client's exception says about its request.
 *
 * <p>An exception is unknown only if something other than a damaged reply is known to have caused it. An IOException is no
 * such evidence, since decoders throw it too, as Jackson's and Protobuf's do, and an EOFException for a torn value.
 */
final class Errors {
    /** A channel reports the system's errors with no class of their own, and so does HttpClient a connection's end. */
    private static final Set<String> LOST_CONNECTION = Set.of(
            "Broken pipe",
            "Connection reset",
            "Connection reset by peer",
            "Connection timed out",
            "No route to host",
            "Network is unreachable",
            "Software caused connection abort",
            "EOF reached while reading");

    /** By name, since a runtime need not have their module. */
    private static final Set<String> HTTP_TIMEOUTS =
            Set.of("java.net.http.HttpTimeoutException", "java.net.http.HttpConnectTimeoutException");

    private static final int MAX_CAUSES = 10;

    private Errors() {}

    /** The outcome of a request, and the text by which its errors are counted. */
    record Outcome(String name, String why) {}

    static Outcome classify(Adapter adapter, String f, Throwable error) {
        boolean isOurs = error instanceof Failed || error instanceof Unknown || error instanceof Unreadable;
        String why = isOurs ? String.valueOf(error.getMessage()) : error.toString();
        if (error instanceof Failed || error instanceof Unknown) {
            return new Outcome(error instanceof Failed ? "failed" : "unknown", why);
        }
        List<Throwable> causes = causesOf(error);
        if (causes.stream().anyMatch(Errors::isDamage)) {
            return new Outcome("unreadable", why);
        }
        // Any exception is how `ready` says no. And one step's certain failure says nothing of the steps before it.
        if (f.equals("prepare") || causes.stream().anyMatch(it -> it instanceof Failed || isExplained(adapter, it))) {
            return new Outcome("unknown", why);
        }
        return new Outcome("unreadable", why + " (if this is no damaged reply, throw Unknown, or accept it in Adapter.isUnknown)");
    }

    /** Whether the store said no. A read that was lost had no effect either, but its reply may still come. */
    static boolean isRefusal(Throwable error) {
        return error instanceof Failed && causesOf(error).stream().noneMatch(it -> it instanceof IOException || isLost(it));
    }

    private static boolean isExplained(Adapter adapter, Throwable error) {
        return isLost(error) || adapter.isUnknown(error);
    }

    private static boolean isLost(Throwable error) {
        boolean isPlain = error.getClass() == IOException.class || error.getClass() == EOFException.class;
        return error instanceof Unknown
                || error instanceof SocketException
                || error instanceof InterruptedIOException
                || error instanceof ClosedChannelException
                || error instanceof InterruptedByTimeoutException
                || error instanceof TimeoutException
                || error instanceof CancellationException
                || HTTP_TIMEOUTS.contains(error.getClass().getName())
                || isPlain && LOST_CONNECTION.contains(String.valueOf(error.getMessage()));
    }

    private static boolean isDamage(Throwable error) {
        return error instanceof Unreadable
                || error instanceof ProtocolException
                || error instanceof CharacterCodingException
                || error instanceof CharConversionException
                || error instanceof ZipException;
    }

    /** Begins with the error itself. */
    private static List<Throwable> causesOf(Throwable error) {
        List<Throwable> causes = new ArrayList<>();
        for (Throwable cause = error; cause != null && causes.size() < MAX_CAUSES; cause = cause.getCause()) {
            causes.add(cause);
        }
        return causes;
    }
}
