# 11001: Nodes exclude honest trustlines while a long loop is planned

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** A loop of 62 honest firms with round trips of 100 ms has 0.2% cancelled after 600 s.
- **Cause:** `Returns::has_reached_limit` and `Search::check_stalls` take a plan that still converges for a liar's, and each exclusion restarts the planning.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/clearing/slow_planning_excludes_honest_links.py` is expected to fail. It is not in CI.
