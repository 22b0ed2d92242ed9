"""The demo of `make demo` meets all of its targets."""

from lab.demo import Demo


def test_demo_meets_its_targets(lab):
    for name in ("audio", "inputs"):
        (lab.output_directory / name).mkdir(exist_ok=True)
    demo = Demo(lab)
    demo.run()
    assert [figure for figure in demo.figures if not figure.is_met] == []
