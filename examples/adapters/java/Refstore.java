import static java.nio.charset.StandardCharsets.ISO_8859_1;

import faultline.Adapter;
import faultline.Call;
import faultline.Client;
import faultline.Unknown;
import faultline.Unreadable;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** A Faultline adapter for the registers, lists, at-least-once queues and locks of the reference store. plan.toml runs it. */
public final class Refstore implements Client {
    private final Socket socket = new Socket();
    private final InputStream replies;

    private Refstore(String host, int port, Duration timeout) throws IOException {
        socket.connect(new InetSocketAddress(host, port), (int) timeout.toMillis());
        socket.setSoTimeout((int) timeout.toMillis());
        replies = new BufferedInputStream(socket.getInputStream());
    }

    public static void main(String[] arguments) {
        Adapter.serve(new Adapter() {
            @Override
            public Client connect(String host, int port, Duration timeout) throws IOException {
                return new Refstore(host, port, timeout);
            }

            @Override
            public List<String> models() {
                return List.of("lock");
            }
        });
    }

    @Override
    public void ready() throws IOException {
        send("READY");
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    /** The store numbers its nodes from 1, and names 0 if it hears no leader. */
    @Override
    public List<String> leaders(List<String> nodes) throws IOException {
        List<String> leaders = new ArrayList<>();
        for (Object group : (List<?>) send("GROUPS")) {
            int leader = ((Long) ((List<?>) group).get(0)).intValue();
            leaders.add(leader == 0 ? null : nodes.get(leader - 1));
        }
        return leaders;
    }

    @Override
    public String read(String key) throws IOException {
        return (String) send("GET", key);
    }

    @Override
    public void write(String key, String value) throws IOException {
        send("SET", key, value);
    }

    @Override
    public void delete(String key) throws IOException {
        send("DEL", key);
    }

    @Override
    public boolean compareAndSwap(String key, String expect, String value) throws IOException {
        Object reply = expect == null ? send("CASNIL", key, value) : send("CAS", key, expect, value);
        return (Long) ((List<?>) reply).get(0) == 1;
    }

    @Override
    public void append(String key, String value) throws IOException {
        send("RPUSH", key, value);
    }

    @Override
    public List<String> readList(String key) throws IOException {
        return ((List<?>) send("LRANGE", key, 0, -1)).stream().map(String.class::cast).toList();
    }

    @Override
    public void enqueue(String key, String value) throws IOException {
        send("ENQUEUE", key, value);
    }

    @Override
    public Message dequeue(String key) throws IOException {
        List<?> reserved = (List<?>) send("RESERVE", key);
        return reserved == null ? null : new Message((String) reserved.get(1), () -> send("ACK", key, reserved.get(0)));
    }

    @Override
    public Object call(Call call) throws IOException {
        String verb = call.f().substring("lock-".length());
        if (verb.equals("read")) {
            return Collections.singletonMap("resource", send("LOCK", call.key(), verb));
        } else if (verb.equals("acquire")) {
            Object token = send("LOCK", call.key(), verb, call.duration("ttl").toMillis());
            return token == null ? "busy" : Map.of("granted", Map.of("token", token));
        }
        return (Long) send("LOCK", call.key(), verb, call.arg("token")) == 1 ? "done" : "not-held";
    }

    /** Sends one command, once. A socket's error or timeout needs no handling: the library calls it unknown. */
    private Object send(Object... words) throws IOException {
        StringBuilder command = new StringBuilder().append('*').append(words.length).append("\r\n");
        for (Object word : words) {
            command.append('$').append(word.toString().length()).append("\r\n").append(word).append("\r\n");
        }
        socket.getOutputStream().write(command.toString().getBytes(ISO_8859_1));
        return readReply();
    }

    private Object readReply() throws IOException {
        char type = readChar();
        String line = readLine();
        return switch (type) {
            case '+' -> line;
            case '-' -> throw new Unknown(line);
            case ':' -> Long.valueOf(line);
            case '$' -> line.equals("-1") ? null : readValue(Integer.parseInt(line));
            case '*' -> line.equals("-1") ? null : readArray(Integer.parseInt(line));
            default -> throw new Unreadable("a reply of no known type");
        };
    }

    private List<Object> readArray(int length) throws IOException {
        List<Object> items = new ArrayList<>();
        while (items.size() < length) {
            items.add(readReply());
        }
        return items;
    }

    private String readValue(int length) throws IOException {
        String value = new String(replies.readNBytes(length), ISO_8859_1);
        if (!readLine().isEmpty()) {
            throw new Unreadable("a value is longer than it was said to be");
        }
        return value;
    }

    private String readLine() throws IOException {
        StringBuilder text = new StringBuilder();
        for (char next = readChar(); next != '\r'; next = readChar()) {
            text.append(next);
        }
        readChar();
        return text.toString();
    }

    private char readChar() throws IOException {
        int next = replies.read();
        if (next < 0) {
            throw new Unknown("no reply");
        }
        return (char) next;
    }
}
