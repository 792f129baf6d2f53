"""Two firms trade both ways, and each has overpaid the other. The attention list has two items, and the webhook never gets the second."""

import driver
from payrun_support import Firms, report_result, run_webhook


def run_scenario(options):
    port = options.base_port + 900
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms, run_webhook(port) as notifications:
        mill, bakery = firms.nodes
        day = firms.get_day()
        list_amounts = lambda items: sorted(item["amount"] for item in items if item["kind"] == "overpayment")
        list_notified = lambda: list_amounts(
            item for entry in notifications if entry["kind"] == "attention" for item in entry["items"]
        )
        for node in firms.nodes:
            firms.run_command(node, "source", "books")
        if not options.control:
            firms.import_open_items(mill, [("Bakery", "CN-1", day, day, "-10.00")], "--collected-customers", "none")
        firms.run_command(bakery, "notify", "webhook", f"http://127.0.0.1:{port}/")
        assert options.control or driver.wait_until(list_notified, 90), (
            "the first overpayment was not notified within 90 s"
        )
        firms.import_open_items(bakery, [("Mill", "CN-2", day, day, "-5000.00")], "--collected-customers", "none")
        listed_amounts = list_amounts(bakery.list_items("/v1/attention"))
        assert "5000.00" in listed_amounts, listed_amounts
        driver.wait_until(lambda: list_notified() == listed_amounts, 190)
        return report_result("overpayments that were notified within 190 s", listed_amounts, list_notified())


driver.run_main(run_scenario, control=0)
