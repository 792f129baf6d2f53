"""A camt.053 page that is not the last one attests no day."""

import driver
from outside_support import INCOMPLETE_PATTERN, Case, run_bank_import, run_case

CASE = Case(
    run_bank_import,
    ["camt-page-1.xml", "camt-page-2.xml"],
    # The customer has paid early, so it has no clearing window.
    {"debt": "700.00", "set_off": "0.00"},
    ["camt-page-1.xml"],
    None,
    INCOMPLETE_PATTERN,
    {"set_off": "700.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
