"""A supplier with the source books reports a run's transfer, and its export then closes the bill. The payment goes from received back to announced, and cancel-payment cancels it."""

import driver
from payrun_support import Firms, report_result


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day = firms.get_day()
        firms.run_command(mill, "source", "books")
        other_row = ("Bakery", "INV-2", day, firms.get_day(30), "50.00")
        firms.import_open_items(
            mill, [("Bakery", "INV-1", day, day, "1000.00"), other_row], "--collected-customers", "none"
        )
        (transfer,), _ = firms.make_payment_run(bakery)
        (run,) = bakery.list_items("/v1/payment-runs")
        get_state = lambda: bakery.get_json(f"/v1/payment-runs/{run['id']}")["payments"][0]["state"]
        firms.advance_days(1)
        firms.import_bank_rows(mill, [(firms.get_day(), "Bakery", "1000.00", transfer["remittance_text"])])
        print("state after the supplier's bank statement:", get_state())
        firms.advance_days(1)
        if not options.control:
            firms.import_open_items(mill, [other_row])
            print(
                "state after the supplier's export:",
                get_state(),
                "; open bills:",
                firms.list_open_amounts(bakery, "payable"),
            )
        result = firms.run_command(bakery, "cancel-payment", run["id"], "--yes", is_checked=False)
        print(result.stdout + result.stderr)
        return report_result("state of the payment after cancel-payment", "received", get_state())


driver.run_main(run_scenario, control=0)
