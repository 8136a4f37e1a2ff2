# S-11 A team made an honest role send its text to any address on the host's network

Status: fixed.

A team wrote an address into its run's `clock/epoch`, and started a clock. The role connected to a port on the host's loopback, and its ClientHello carried a line of the team's, as the name of the service.
Roles read addresses from their team's keys, and dialled whatever they found.

A role's dialer now refuses a host that has not been in the list of machines, which only agents can write. Every dialer refuses a service whose name has anything but letters, digits, `-` and `/`.
A team can still make its role begin a TLS handshake with another port of one of the fleet's machines, since roles listen on any port.

The tests are `a_role_dials_no_host_outside_the_fleet` in `coordination`, and `a_services_name_cannot_carry_a_line_of_text_to_another_port` in `rpc`.
Each role reads the list of machines once as it starts, and again when it meets an unknown host.
