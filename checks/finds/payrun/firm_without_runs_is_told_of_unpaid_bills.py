"""Bakery has stated its bank account so that customers can pay it, and has never made a payment run. Mill collects an invoice by direct
debit, and excludes it. A day after its due date, Bakery's attention list says that runs leave it out. The control has no exclusion."""

import driver
from payrun_support import Firms, report_result


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(mill, "invoice", "Bakery", "INV-1", "500", "--due-date", firms.get_day())
        if not options.control:
            firms.run_command(mill, "exclude", "Bakery", "INV-1")
        firms.advance_days(1)
        return report_result("attention items", [], [item["message"] for item in bakery.list_items("/v1/attention")])


driver.run_main(run_scenario, control=0)
