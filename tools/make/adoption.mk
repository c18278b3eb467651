# make demo              assemble lambda phage under load while a server is drained
# make demo-ecoli        assemble E. coli through a replacement, a crash and a pause; time it with a drain
# make demo-speed        time E. coli in the pool beside local memory
# make tutorial          build and fetch what docs/guide/start.md needs
# make package           build $(BUILD)/pagepool_*.deb
# make bench-interfaces  time each interface into $(BUILD)/results/interfaces.json

.PHONY: demo-programs demo demo-ecoli demo-speed tutorial package bench-interfaces

demo-programs: configure
	cmake --build $(BUILD) -j $(JOBS) --target pagepool assemble

demo: demo-programs packages-demo
	/usr/bin/python3 -m examples.demo $(BUILD) lambda

demo-ecoli: demo-programs packages-ecoli
	/usr/bin/python3 -m examples.demo $(BUILD) ecoli

demo-speed: demo-programs packages-ecoli
	/usr/bin/python3 -m examples.demo $(BUILD) speed

tutorial: product packages-demo
	/usr/bin/python3 -m examples.demo $(BUILD) tutorial

package: configure packages-package
	cmake --build $(BUILD) -j $(JOBS) --target deb

bench-interfaces: configure packages-interfaces
	cmake --build $(BUILD) -j $(JOBS) --target pagepool pagepool_python nbdkit-pagepool-plugin time_native time_table
	PYTHONPATH=$(BUILD)/python /usr/bin/python3 -m bindings.timing $(BUILD)
