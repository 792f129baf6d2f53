"""The error of `host init` names an encrypted key as its cause."""

import driver
from outside_support import Case, run_case, run_host_init

CASE = Case(
    run_host_init,
    ["key-control.json"],
    {"exit_status": 0},
    ["key-encrypted.json"],
    None,
    r"encrypt|passphrase|password",
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
