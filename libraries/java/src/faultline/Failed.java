package faultline;

/** The request certainly had no effect, and never will. As the cause of another exception, it means only {@link Unknown}. */
public class Failed extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Failed(String why) {
        super(why);
    }

    public Failed(String why, Throwable cause) {
        super(why, cause);
    }

    public Failed(Throwable cause) {
        super(cause);
    }
}
