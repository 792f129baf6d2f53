"""The payables are exported an hour after the receivables, and each day has a set-off. The directory connector then never imports them, reports success, and a run pays a bill that they show as paid."""

import csv
import os
from decimal import Decimal

import driver
from payrun_support import Firms, report_result, run_connector, sum_transfers

DAY_COUNT = 12


def run_scenario(options):
    with Firms(options.base_port, ["Bakery", "Mill", "Cafe"], [(0, 1), (0, 2)]) as firms:
        bakery, mill, cafe = firms.nodes
        directory, first_day = os.path.join(firms.directory, "exchange"), firms.get_day()
        receivables, payables = (
            {("Cafe", "B-1"): [first_day, Decimal(1000)]},
            {("Mill", "M-1"): [first_day, Decimal(800)]},
        )
        os.mkdir(directory)

        def set_modification_time(name):
            os.utime(os.path.join(directory, name), (firms.get_time(),) * 2)

        def export_items(side, items):
            name = f"{side}-{firms.get_day()}.csv"
            with open(os.path.join(directory, name), "w") as file:
                file.write("counterparty,invoice number,invoice date,amount due\n")
                file.writelines(
                    f"{party},{number},{day},{amount:.2f}\n"
                    for (party, number), (day, amount) in items.items()
                    if amount
                )
            set_modification_time(name)

        def run_connector_later(seconds):
            firms.advance_clock(seconds)
            status = run_connector(firms, bakery)
            assert status["error"] is None, status

        def book_set_offs():
            for name in os.listdir(os.path.join(directory, "set-offs")):
                with open(os.path.join(directory, "set-offs", name)) as file:
                    for _, number, party, amount, *_ in list(csv.reader(file))[1:]:
                        (receivables if Decimal(amount) > 0 else payables)[party, number][1] -= abs(Decimal(amount))
                os.rename(os.path.join(directory, "set-offs", name), os.path.join(directory, "booked", name))
                set_modification_time("booked")

        firms.run_command(cafe, "set-off", "Bakery", "--payment-run", "on")
        firms.run_command(
            mill, "invoice", "Bakery", "M-1", "800", "--issue-date", first_day, "--due-date", firms.get_day(DAY_COUNT)
        )
        firms.run_command(
            bakery,
            "connector",
            "directory",
            directory,
            *["--layout", "odoo", "--collected-customers", "none", "--posting-delay-days", "1"],
        )
        set_modification_time("booked")
        for index in range(DAY_COUNT):
            # Advance to 02:00 UTC. The two short steps end the grace period that follows a large one.
            firms.advance_clock(-int(firms.get_time()) % 86400 + 2 * 3600 - 242)
            for _ in range(2):
                firms.advance_clock(121)
            firms.wait_until_idle()
            export_items("receivables", receivables)
            if options.control:
                export_items("payables", payables)
            run_connector_later(1800)
            firms.advance_clock(1800)
            if not options.control:
                export_items("payables", payables)
            run_connector_later(1800)
            book_set_offs()
            if index == 1:
                # The bakery pays M-1 by card, and books that.
                payables["Mill", "M-1"][1] = 0
            firms.run_command(cafe, "invoice", "Bakery", f"C-{index}", "10")
            payables["Cafe", f"C-{index}"] = [firms.get_day(), Decimal(10)]
            assert driver.wait_until(lambda: not firms.list_open_amounts(cafe, "receivable"), 30), (
                f"C-{index} was not set off within 30 s"
            )
        status, kinds = bakery.get_json("/v1/connector"), [item["kind"] for item in bakery.list_items("/v1/attention")]
        print(
            f"{firms.get_day()}: last success {status['last_success_at']}, error {status['error']}, warnings {status['warnings']}, attention {kinds}"
        )
        transfers, result = firms.make_payment_run(bakery, firms.get_day(), "--supplier", "Mill")
        print(result.stdout)
        return report_result(
            f"transferred for a bill that the last {DAY_COUNT - 2} lists of payables show as paid",
            0,
            sum_transfers(transfers),
        )


driver.run_main(run_scenario, control=0)
